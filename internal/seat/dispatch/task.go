package dispatch

import (
	"slices"

	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/upload"
	"github.com/kaldmark-port/tallyport/internal/worker/seatlink"
	"github.com/kaldmark-port/tallyport/record"
)

// deviceKeys holds the keys with which workers check streamed uploads. A revoked device has none.
type deviceKeys map[record.DeviceID]*record.PublicKey

func isStreamed(task *scheduler.Task) bool { return task.Request.InputBytes > upload.MaxInlineBytes }

func (d *Dispatcher) needsDeviceKeys(tasks []scheduler.Task) bool {
	return slices.ContainsFunc(tasks, func(task scheduler.Task) bool {
		return task.Worker.Owner == d.config.Owner && !task.IsBound && isStreamed(&task)
	})
}

func findDeviceKeys(state *scheduler.Scheduler, taskLists ...[]scheduler.Task) deviceKeys {
	keys := deviceKeys{}
	for _, tasks := range taskLists {
		for index := range tasks {
			if !isStreamed(&tasks[index]) {
				continue
			}
			id := tasks[index].Request.JobID.Device
			if device, _ := state.FindDevice(id); device.Key != (record.PublicKey{}) {
				keys[id] = &device.Key
			}
		}
	}
	return keys
}

// convertTask returns the message for task.
func convertTask(keys deviceKeys, task *scheduler.Task, assigned bool) seatlink.Task {
	message := seatlink.Task{
		Request:       task.Request,
		RequestDigest: task.RequestDigest,
		Relay:         task.Relay,
		Replicas:      task.Replicas,
		Runs:          task.Runs,
		Assigned:      assigned,
		Class:         task.Class,
		Share:         task.Share,
		AgeMs:         task.AgeMs,
	}
	if isStreamed(task) {
		message.DeviceKey = keys[task.Request.JobID.Device]
	}
	return message
}

// countJobsWithoutRelayLocked counts the inputs that no worker may have kept, and that none can count.
func (d *Dispatcher) countJobsWithoutRelayLocked(result *scheduler.Result) {
	for _, task := range result.EndedTasks {
		isMissing := task.Relay == nil && task.Worker == task.Replicas[0].Worker
		if task.Relay != nil && task.Worker == task.Relay.Worker {
			l := d.findLinkLocked(task.Worker)
			isMissing = d.synced && (l == nil || l.isSilent)
		}
		if isMissing && task.Request.JobID.Device.Owner == d.config.Owner {
			d.stats.JobsWithoutRelay++
		}
	}
}
