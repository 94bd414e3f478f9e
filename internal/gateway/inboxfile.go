package gateway

import (
	"bytes"
	"encoding/binary"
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

// temporaryExtensions are those under which upload clients and editors write.
var temporaryExtensions = []string{".tmp", ".temp", ".part", ".partial", ".filepart", ".crdownload"}

var (
	errStillWritten = errors.New("it is still being written")
	errTruncated    = errors.New("it is empty, or an image without its end; it waits for the rest")
)

func isTemporaryName(name string) bool {
	return !claimPattern.MatchString(name) && (name[0] == '.' || strings.HasSuffix(name, "~") || slices.Contains(temporaryExtensions, strings.ToLower(path.Ext(name))))
}

// inboxFile is one version of a file in an inbox.
type inboxFile struct {
	// path starts at the device's directory.
	path           string
	info           fs.FileInfo
	unchangedSince time.Time
	isTruncated    bool
}

// parseClaim returns the original path below the inbox. claimID is empty before the claim.
func (f *inboxFile) parseClaim() (name, claimID string) {
	directory, base := path.Split(strings.TrimPrefix(f.path, inboxName+"/"))
	if match := claimPattern.FindStringSubmatch(base); match != nil {
		return directory + match[2], match[1]
	}
	return directory + base, ""
}

func (f *inboxFile) getName() string {
	name, _ := f.parseClaim()
	return name
}

// claim syncs a complete file, and renames it so that the device can use its name again. The content is nil if no kernel takes that size.
func (f *inboxFile) claim(root *os.Root) (content []byte, _ error) {
	file, err := root.OpenFile(f.path, os.O_RDONLY|syscall.O_NONBLOCK, 0) // It may be a FIFO by now.
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if hasWriter(file) {
		return nil, errStillWritten
	}
	if f.info.Size() <= kernel.MaxInputBytes {
		content = make([]byte, f.info.Size())
		_, err = io.ReadFull(file, content)
	}
	if info, statError := file.Stat(); statError != nil || !isSameVersion(f.info, info) {
		return nil, errors.Join(errStillWritten, statError)
	} else if err != nil {
		return nil, err
	}
	if f.isTruncated = content != nil && isTruncated(content); f.isTruncated {
		return nil, errTruncated
	} else if _, claimID := f.parseClaim(); claimID != "" {
		return content, nil
	}
	claimedPath := path.Join(path.Dir(f.path), fmt.Sprintf(".tallyport-%08x-%s", rand.Uint32(), path.Base(f.path)))
	if err := file.Sync(); err != nil {
		return nil, err
	} else if err := root.Rename(f.path, claimedPath); err != nil {
		return nil, err
	}
	f.path = claimedPath
	return content, syncDirectories(root, path.Dir(claimedPath))
}

// isTruncated recognizes what an interrupted upload leaves: nothing, or the start of a PNG or a JPEG.
func isTruncated(content []byte) bool {
	const pngSignature, pngEnd, jpegSignature, jpegEnd, jpegScanMarker = "\x89PNG\r\n\x1a\n", "IEND\xae\x42\x60\x82", "\xff\xd8\xff", "\xff\xd9", 0xda
	switch start := string(content[:min(len(content), len(pngSignature))]); {
	case strings.HasPrefix(pngSignature, start):
		return !bytes.Contains(content, []byte(pngEnd))
	case !strings.HasPrefix(jpegSignature, start[:min(len(start), len(jpegSignature))]):
		return false
	}
	// A thumbnail has an end marker too, so skip the segments before the first scan.
	rest := content[min(len(content), 2):]
	for len(rest) >= 4 && rest[0] == 0xff && rest[1] != jpegScanMarker {
		if rest[1] == 0xff { // A fill byte.
			rest = rest[1:]
		} else {
			rest = rest[min(len(rest), 2+int(binary.BigEndian.Uint16(rest[2:]))):]
		}
	}
	return !bytes.Contains(rest, []byte(jpegEnd))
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

// publishResult writes content to the results, and then deletes the claimed file or moves it to the failed ones. It replaces no
// file of another job: a name that is in use gets the claim's ID.
func (b *inbox) publishResult(root *os.Root, file *inboxFile, content []byte, isCertified bool) error {
	name, claimID := file.parseClaim()
	directory := path.Join(resultsName, path.Dir(name))
	temporaryPath := path.Join(directory, ".tallyport-"+claimID+".tmp")
	if err := writeSyncedFile(root, temporaryPath, content); err != nil {
		return err
	}
	b.mutex.Lock()
	resultPath := path.Join(resultsName, name+".json")
	if isOtherFile(root, resultPath, content) {
		resultPath = path.Join(resultsName, name+"."+claimID+".json")
	}
	err := root.Rename(temporaryPath, resultPath)
	b.mutex.Unlock()
	if err = errors.Join(err, syncDirectories(root, directory)); err != nil {
		return err
	}
	// A writer that has resumed has made a new input of the claimed file.
	if info, err := root.Lstat(file.path); err != nil || !isSameVersion(file.info, info) {
		return nil
	} else if isCertified {
		return root.Remove(file.path)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	failedPath := path.Join(failedName, name)
	if _, err := root.Lstat(failedPath); err == nil {
		failedPath += "." + claimID
	}
	return errors.Join(root.MkdirAll(path.Dir(failedPath), 0o777), root.Rename(file.path, failedPath))
}

// isOtherFile reports whether filePath exists without having content.
func isOtherFile(root *os.Root, filePath string, content []byte) bool {
	info, err := root.Lstat(filePath)
	if err != nil || !info.Mode().IsRegular() || info.Size() != int64(len(content)) {
		return !errors.Is(err, fs.ErrNotExist)
	}
	existing, err := root.ReadFile(filePath)
	return err != nil || !bytes.Equal(existing, content)
}

// writeSyncedFile leaves the permissions to the umask, since the device's user must read and delete results.
func writeSyncedFile(root *os.Root, filePath string, content []byte) error {
	if err := root.MkdirAll(path.Dir(filePath), 0o777); err != nil {
		return err
	}
	file, err := root.OpenFile(filePath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|syscall.O_NONBLOCK, 0o666)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}
