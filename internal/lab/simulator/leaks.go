package simulator

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"
)

// This file finds what the parties keep after the load. It walks the product's state machines by reflection, so that it also
// covers the fields that they get later.

// leakTimeout covers a job's deadline, and then a relay's timeouts for an outcome and for a device that has left.
const leakTimeout = 75 * time.Second

var (
	walkedPackages = []string{"/internal/relay", "/internal/sender", "/internal/worker/slots"}
	// jobTypes hold something of one job.
	jobTypes = []string{"relay.job", "relay.run", "relay.refusal", "relay.replicaRun", "sender.Job", "*simulator.task"}
	// jobCounters are sums over open jobs.
	jobCounters = []string{"bytesInFlight", "pendingCount", "pendingCost", "heldCount", "sentBytes", "unackedCount", "unwrittenInlineBytes", "streamCount"}
)

// requireNoLeak ends the lies and the faulty owners' clients, and runs until no honest party keeps anything of a job.
func (s *simulation) requireNoLeak() {
	clear(s.lieProbabilities)
	for _, client := range s.workload.clients {
		if !s.isHonest(client.owner) && client.running != nil {
			client.running.stopProgram(false)
		}
	}
	for deadline := s.now + leakTimeout; len(s.checker.violations) == 0; s.runFor(500 * time.Millisecond) {
		if leak := s.findLeak(); leak == "" {
			return
		} else if s.now >= deadline {
			s.checker.addViolation(ConcernLeak, "%s", leak)
		}
	}
}

// findLeak describes the first thing that an honest party keeps, or returns "".
func (s *simulation) findLeak() string {
	for _, member := range s.listHonestNodes() {
		t := member.process.application.(*seat)
		if count := t.executor.GetScheduler().GetOpenJobCount(); count > 0 {
			return fmt.Sprintf("seat %d has %d open jobs", t.owner, count)
		}
		if slices.ContainsFunc(t.sessions, func(open *session) bool {
			return open.isRelay && len(open.subscriptions) > 0 && open.socket.peer.isOpen()
		}) {
			return fmt.Sprintf("seat %d has subscriptions of a relay", t.owner)
		}
	}
	for _, h := range s.workload.workers {
		if w := h.process; w.isRunning() && s.isHonest(h.owner) {
			if path := findJobState(w.relay, w.replica, w.slots); path != "" || len(w.tasks) > 0 {
				return fmt.Sprintf("%s has %d tasks, and keeps %q", h.label, len(w.tasks), path)
			}
		}
	}
	for _, h := range s.workload.clients {
		if path := findJobState(h.process.sender); path != "" && h.process.isRunning() {
			return fmt.Sprintf("%s keeps %q", h.label, path)
		}
	}
	return ""
}

// findJobState returns a path from one of roots to one of jobTypes or to a positive one of jobCounters, or "".
func findJobState(roots ...any) string {
	visited := map[any]bool{}
	var paths []string
	var visit func(value reflect.Value, path string)
	visit = func(value reflect.Value, path string) {
		valueType := value.Type()
		if slices.Contains(jobTypes, valueType.String()) && !value.IsZero() {
			paths = append(paths, path)
			return
		}
		switch value.Kind() {
		case reflect.Pointer:
			if key := [...]any{valueType, value.Pointer()}; !value.IsNil() && !visited[key] {
				visited[key] = true
				visit(value.Elem(), path)
			}
		case reflect.Slice, reflect.Array:
			for index := 0; index < value.Len() && valueType.Elem().Kind() != reflect.Uint8; index++ {
				visit(value.Index(index), path+"[]")
			}
		case reflect.Map:
			for key, element := range value.Seq2() {
				visit(key, path+"[key]")
				visit(element, path+"[]")
			}
		case reflect.Struct:
			if !slices.ContainsFunc(walkedPackages, func(suffix string) bool { return strings.HasSuffix(valueType.PkgPath(), suffix) }) {
				return
			}
			for field, fieldValue := range value.Fields() {
				if slices.Contains(jobCounters, field.Name) && !fieldValue.IsZero() {
					paths = append(paths, path+"."+field.Name)
				}
				visit(fieldValue, path+"."+field.Name)
			}
		default:
		}
	}
	for _, root := range roots {
		visit(reflect.ValueOf(root), fmt.Sprintf("%T", root))
	}
	if len(paths) == 0 {
		return ""
	}
	return slices.Min(paths)
}
