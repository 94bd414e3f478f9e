package sandbox

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// statBlockBytes is the unit of a file's allocated blocks.
const statBlockBytes = 512

// member is a process of a Group.
type member struct {
	directory                             string
	residentBytes, sharedBytes, peakBytes int64
}

func readMember(directory string) member {
	status, _ := os.ReadFile(directory + "/status")
	return member{directory, parseStatusBytes(status, "VmRSS"), parseStatusBytes(status, "RssShmem"), parseStatusBytes(status, "VmHWM")}
}

// MeasureUsage reads the group's current usage from /proc. It omits a process that exits meanwhile. Beyond limitBytes
// it counts once the pages that a fork has left in several processes, which takes longer.
func (g *Group) MeasureUsage(limitBytes int64) Usage {
	usage, _ := g.scanMembers(limitBytes)
	return usage
}

// scanMembers takes time in proportion to the threads, descriptors and mappings. The first member is the program.
func (g *Group) scanMembers(limitBytes int64) (usage Usage, members []member) {
	var memoryFileBytes int64
	countedInodes, mappings := map[uint64]bool{}, map[uint64][]byteRange{}
	type descendant struct{ id, parentID int }
	for pending := []descendant{{id: g.command.Process.Pid}}; len(pending) > 0; pending = pending[1:] {
		process := pending[0]
		directory := "/proc/" + strconv.Itoa(process.id)
		// This precedes the read, since a child of vfork may get its own address space at any time.
		if process.parentID == 0 || !shareAddressSpace(process.id, process.parentID) {
			m := readMember(directory)
			members, usage.PeakBytes = append(members, m), max(usage.PeakBytes, m.peakBytes)
		}
		memoryFileBytes += measureMemoryFiles(directory, countedInodes)
		addMemoryFileMappings(directory, mappings)
		threads, _ := os.ReadDir(directory + "/task")
		usage.ThreadCount += len(threads)
		for _, thread := range threads {
			children, _ := os.ReadFile(directory + "/task/" + thread.Name() + "/children")
			for child := range strings.FieldsSeq(string(children)) {
				childID, _ := strconv.Atoi(child)
				pending = append(pending, descendant{childID, process.id})
			}
		}
	}
	// A closed file lives on in its mappings, whose ranges are all that /proc shows of it.
	for inode, ranges := range mappings {
		if !countedInodes[inode] {
			memoryFileBytes += measureUnion(ranges)
		}
	}
	if usage.ResidentBytes = sumResidentBytes(members, memoryFileBytes); usage.ResidentBytes > limitBytes && len(members) > 1 {
		usage.ResidentBytes = measureProportionalBytes(slices.Clone(members), memoryFileBytes)
	}
	return usage, members
}

func sumResidentBytes(members []member, memoryFileBytes int64) (sizeBytes int64) {
	for _, m := range members {
		sizeBytes += m.residentBytes
		memoryFileBytes -= m.sharedBytes // The mapped pages of a memory file are already counted.
	}
	return sizeBytes + max(memoryFileBytes, 0)
}

// measureProportionalBytes divides each page among the processes that map it. Those may be outside the group, so the
// result is at least the size of the largest member.
func measureProportionalBytes(members []member, memoryFileBytes int64) int64 {
	var largestBytes int64
	for index, m := range members {
		largestBytes = max(largestBytes, m.residentBytes)
		if rollup, err := os.ReadFile(m.directory + "/smaps_rollup"); err == nil {
			members[index].residentBytes, members[index].sharedBytes = parseStatusBytes(rollup, "Pss"), parseStatusBytes(rollup, "Pss_Shmem")
		} else {
			// The process has exited, or hides its mappings.
			members[index] = readMember(m.directory)
		}
	}
	return max(sumResidentBytes(members, memoryFileBytes), largestBytes)
}

func parseStatusBytes(status []byte, field string) int64 {
	var kibibytes int64
	_, value, _ := strings.Cut(string(status), "\n"+field+":")
	_, _ = fmt.Sscan(value, &kibibytes)
	return kibibytes << 10
}

// measureMemoryFiles returns the size of the open memfd_create files of a process, and adds them to countedInodes.
func measureMemoryFiles(processDirectory string, countedInodes map[uint64]bool) (sizeBytes int64) {
	descriptors, _ := os.ReadDir(processDirectory + "/fd")
	for _, descriptor := range descriptors {
		path := processDirectory + "/fd/" + descriptor.Name()
		var status syscall.Stat_t
		if target, _ := os.Readlink(path); strings.HasPrefix(target, "/memfd:") && syscall.Stat(path, &status) == nil && !countedInodes[status.Ino] {
			countedInodes[status.Ino] = true
			sizeBytes += status.Blocks * statBlockBytes
		}
	}
	return sizeBytes
}

// byteRange is a half-open range of a file.
type byteRange struct{ start, end int64 }

// measureUnion sorts ranges, and returns the number of bytes that they cover.
func measureUnion(ranges []byteRange) (sizeBytes int64) {
	slices.SortFunc(ranges, func(a, b byteRange) int { return cmp.Compare(a.start, b.start) })
	var end int64
	for _, next := range ranges {
		sizeBytes += max(next.end-max(next.start, end), 0)
		end = max(end, next.end)
	}
	return sizeBytes
}

// addMemoryFileMappings records, by inode, the mapped ranges of each memfd_create file of a process.
func addMemoryFileMappings(processDirectory string, ranges map[uint64][]byteRange) {
	mappings, _ := os.ReadFile(processDirectory + "/maps")
	for line := range strings.Lines(string(mappings)) {
		if strings.Contains(line, " /memfd:") {
			var start, end, offset int64
			var inode uint64
			var skipped string
			_, _ = fmt.Sscanf(line, "%x-%x %s %x %s %d", &start, &end, &skipped, &offset, &skipped, &inode)
			ranges[inode] = append(ranges[inode], byteRange{offset, offset + end - start})
		}
	}
}
