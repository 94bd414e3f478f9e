package replica

// maxStageCalls is how many commits a stage may trail the scheduler, which absorbs their uneven sizes.
const maxStageCalls = 8

// stage runs functions in order on other goroutines, up to the first that fails. One goroutine at a
// time may call its methods.
type stage struct {
	// calls holds the newest calls, oldest first.
	calls []*stageCall
}

type stageCall struct {
	// done is closed once err is set.
	done chan struct{}
	err  error
}

func (c *stageCall) wait() error {
	if c == nil {
		return nil
	}
	<-c.done
	return c.err
}

func (s *stage) getLastCall() *stageCall {
	if len(s.calls) == 0 {
		return nil
	}
	return s.calls[len(s.calls)-1]
}

// add blocks while maxStageCalls functions have not returned. Its error is that of an earlier one.
func (s *stage) add(run func() error) error {
	if len(s.calls) == maxStageCalls {
		if err := s.calls[0].wait(); err != nil {
			return err
		}
		s.calls = s.calls[1:]
	}
	previous, call := s.getLastCall(), &stageCall{done: make(chan struct{})}
	s.calls = append(s.calls, call)
	go func() {
		defer close(call.done)
		if call.err = previous.wait(); call.err == nil {
			call.err = run()
		}
	}()
	return nil
}

// wait returns once every function has.
func (s *stage) wait() error { return s.getLastCall().wait() }
