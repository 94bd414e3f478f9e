// Package precisetimer controls when a process wakes: on time, also below a millisecond, and not
// more often than needed.
//
// On Linux, an idle Go runtime sleeps in epoll_wait, whose timeout is in whole milliseconds, so a
// time.Timer fires up to 1 ms late. A timerfd wakes the same epoll_wait on time, and needs neither a
// thread nor a busy loop.
package precisetimer
