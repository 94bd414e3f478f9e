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

// MeasureUsage reads the group's current usage from /proc. It omits a process that exits meanwhile.
func (g *Group) MeasureUsage() (usage Usage) {
	var mappedSharedBytes, memoryFileBytes int64
	countedInodes, mappings := map[uint64]bool{}, map[uint64][]byteRange{}
	for pending := []string{strconv.Itoa(g.command.Process.Pid)}; len(pending) > 0; pending = pending[1:] {
		directory := "/proc/" + pending[0]
		status, _ := os.ReadFile(directory + "/status")
		usage.ResidentBytes += parseStatusBytes(status, "VmRSS")
		usage.PeakBytes = max(usage.PeakBytes, parseStatusBytes(status, "VmHWM"))
		mappedSharedBytes += parseStatusBytes(status, "RssShmem")
		memoryFileBytes += measureMemoryFiles(directory, countedInodes)
		addMemoryFileMappings(directory, mappings)
		threads, _ := os.ReadDir(directory + "/task")
		usage.ThreadCount += len(threads)
		for _, thread := range threads {
			children, _ := os.ReadFile(directory + "/task/" + thread.Name() + "/children")
			pending = append(pending, strings.Fields(string(children))...)
		}
	}
	// A closed file lives on in its mappings, whose ranges are all that /proc shows of it.
	for inode, ranges := range mappings {
		if !countedInodes[inode] {
			memoryFileBytes += measureUnion(ranges)
		}
	}
	// The mapped pages of a memory file are already counted.
	usage.ResidentBytes += max(0, memoryFileBytes-mappedSharedBytes)
	return usage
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
