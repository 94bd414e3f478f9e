package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kaldmark-port/tallyport/internal/gateway/outbox"
	"github.com/kaldmark-port/tallyport/internal/kernel"
)

// The subdirectories of a device's directory.
const (
	inboxName   = "inbox"
	resultsName = "results"
	failedName  = "failed"
)

// claimPattern matches the name of a claimed file, with the claim's ID and the original name.
var claimPattern = regexp.MustCompile(`(?s)^\.tallyport-([0-9a-f]{8})-(.+)$`)

// claimDirectoryPattern matches the directory that holds a claimed file whose name is too long for the prefix.
var claimDirectoryPattern = regexp.MustCompile(`^\.tallyport-([0-9a-f]{8})$`)

// maxNameBytes is NAME_MAX.
const maxNameBytes = 255

// temporaryExtensions are those under which upload clients and editors write.
var temporaryExtensions = []string{".tmp", ".temp", ".part", ".partial", ".filepart", ".crdownload"}

var (
	errStillWritten      = errors.New("it is still being written")
	errWritersUnknown    = errors.New("the system does not tell whether it is open for writing")
	errSpliced           = fmt.Errorf("%w: the image's start and end do not belong together, as after an interrupted overwrite", outbox.ErrIncompleteInput)
	errDirectoryReadOnly = errors.New("the gateway may not write to its directory; give that a default ACL, or the uploading user a umask of 002")
	errTruncated         = errors.New("it is empty, or an image without its end; it waits for the rest")
)

func isTemporaryName(name string) bool {
	return !claimPattern.MatchString(name) && !claimDirectoryPattern.MatchString(name) && (name[0] == '.' || strings.HasSuffix(name, "~") || slices.Contains(temporaryExtensions, strings.ToLower(path.Ext(name))))
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// inboxFile is one version of a file in an inbox.
type inboxFile struct {
	// path starts at the device's directory.
	path string
	info fs.FileInfo
	// unchangedSince and firstScanIndex tell when this version was first seen.
	unchangedSince time.Time
	firstScanIndex uint64
	isTruncated    bool
	// summary is nil until the file has been read with its present size.
	summary *imageSummary
}

// parseClaim returns the original path below the inbox. claimID is empty before the claim.
func parseClaim(filePath string) (name, claimID string) {
	directory, base := path.Split(strings.TrimPrefix(filePath, inboxName+"/"))
	if match := claimPattern.FindStringSubmatch(base); match != nil {
		return directory + match[2], match[1]
	}
	parent, directoryName := path.Split(strings.TrimSuffix(directory, "/"))
	if match := claimDirectoryPattern.FindStringSubmatch(directoryName); match != nil {
		return parent + base, match[1]
	}
	return directory + base, ""
}

func (f *inboxFile) getName() string {
	name, _ := parseClaim(f.path)
	return name
}

func openInput(root *os.Root, filePath string) (*os.File, error) {
	return root.OpenFile(filePath, os.O_RDONLY|syscall.O_NONBLOCK, 0) // It may be a FIFO by now.
}

// requireUnchanged returns errStillWritten unless file has no known writer, and filePath is that file in the version of expected.
func requireUnchanged(root *os.Root, filePath string, file *os.File, expected fs.FileInfo) error {
	if err := checkWriters(file); errors.Is(err, errStillWritten) {
		return err
	}
	opened, openedError := file.Stat()
	named, namedError := root.Lstat(filePath)
	if err := errors.Join(openedError, namedError); err != nil {
		return err
	} else if !isSameVersion(expected, opened) || !isSameVersion(expected, named) {
		return errStillWritten
	}
	return nil
}

// claim syncs a complete file, and renames it so that the device can use its name again. The content is nil if no kernel takes that size.
func (f *inboxFile) claim(root *os.Root) (content []byte, _ error) {
	file, err := openInput(root, f.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := requireUnchanged(root, f.path, file, f.info); err != nil {
		return nil, err
	}
	if f.info.Size() <= kernel.MaxInputBytes {
		content = make([]byte, f.info.Size())
		_, err = io.ReadFull(file, content)
	}
	_, claimID := parseClaim(f.path)
	if err == nil && claimID == "" {
		err = file.Sync()
	}
	if err := cmp.Or(requireUnchanged(root, f.path, file, f.info), err); err != nil {
		return nil, err
	} else if f.isTruncated = content != nil && isTruncated(content); f.isTruncated {
		return nil, errTruncated
	} else if claimID != "" {
		return content, nil
	} else if err := f.renameToClaim(root); err != nil {
		return nil, err
	}
	// A writer may have opened or replaced the file just before the rename. The claimed file is then a later scan's input.
	if err := requireUnchanged(root, f.path, file, f.info); err != nil {
		return nil, err
	}
	return content, syncDirectories(root, path.Dir(f.path))
}

func (f *inboxFile) renameToClaim(root *os.Root) (err error) {
	directory, base := path.Split(f.path)
	var claimedPath string
	for err = fs.ErrExist; errors.Is(err, fs.ErrExist); {
		prefix := fmt.Sprintf(".tallyport-%08x", rand.Uint32())
		if claimedPath = directory + prefix + "-" + base; len(prefix+"-"+base) > maxNameBytes {
			claimedPath, err = path.Join(directory, prefix, base), root.Mkdir(directory+prefix, 0o777)
		} else if _, err = root.Lstat(claimedPath); err == nil {
			err = fs.ErrExist
		} else if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	}
	if err == nil {
		err = root.Rename(f.path, claimedPath)
	}
	if err == nil {
		f.path = claimedPath
		return nil
	} else if removeClaimDirectory(root, claimedPath); errors.Is(err, syscall.EACCES) {
		return errDirectoryReadOnly
	}
	return err
}

// removeClaimDirectory removes the directory of claimedPath if that is an empty one of a claim.
func removeClaimDirectory(root *os.Root, claimedPath string) {
	if directory := path.Dir(claimedPath); claimDirectoryPattern.MatchString(path.Base(directory)) {
		_ = root.Remove(directory)
	}
}

// syncDirectories syncs directory and its parents within root.
func syncDirectories(root *os.Root, directory string) error {
	for ; ; directory = path.Dir(directory) {
		file, err := root.Open(directory)
		if err != nil {
			return err
		}
		// Some network file systems cannot sync a directory.
		if err := errors.Join(file.Sync(), file.Close()); err != nil && !errors.Is(err, syscall.EINVAL) {
			return err
		} else if directory == "." {
			return nil
		}
	}
}
