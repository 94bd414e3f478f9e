// Command containerimage wraps a static tallyport binary in a container image, as an archive for "docker load". It needs
// no daemon and no registry, and equal arguments give equal bytes.
package main

import (
	"archive/tar"
	"bytes"
	"encoding/pem"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

const (
	// userID is also the group's. It is numeric in the image's configuration, as runAsNonRoot requires.
	userID         = 65532
	binaryPath     = "/usr/local/bin/tallyport"
	stateDirectory = "/var/lib/tallyport"
)

// invalidTagCharacters includes the "+" of a semantic version.
var invalidTagCharacters = regexp.MustCompile(`[^\w.-]`)

type options struct {
	binaryPath, architecture, version, outputPath string
	unixTime                                      int64
}

func main() {
	var o options
	flag.StringVar(&o.binaryPath, "binary", "", "the static binary")
	flag.StringVar(&o.architecture, "architecture", "", "its GOARCH")
	flag.StringVar(&o.version, "version", "", "the image's tag")
	flag.Int64Var(&o.unixTime, "time", 0, "the Unix time of the image and its files")
	flag.StringVar(&o.outputPath, "output", "", "the archive to write")
	flag.Parse()
	if err := o.writeImage(); err != nil {
		log.Fatal(err)
	}
}

func (o *options) writeImage() error {
	tag, err := name.NewTag("tallyport:" + invalidTagCharacters.ReplaceAllString(o.version, "_"))
	if err != nil {
		return err
	}
	content, err := o.encodeLayer()
	if err != nil {
		return err
	}
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil })
	if err != nil {
		return err
	}
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{
		OS: "linux", Architecture: o.architecture, Created: v1.Time{Time: time.Unix(o.unixTime, 0).UTC()}, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint: []string{binaryPath}, User: fmt.Sprintf("%d:%[1]d", userID), WorkingDir: stateDirectory,
			Env:    []string{"PATH=/usr/local/bin", "STATE_DIRECTORY=" + stateDirectory},
			Labels: map[string]string{"org.opencontainers.image.title": "Tallyport", "org.opencontainers.image.version": o.version},
		},
	})
	if err == nil {
		image, err = mutate.AppendLayers(image, layer)
	}
	if err != nil {
		return err
	}
	return tarball.WriteToFile(o.outputPath, tag, image)
}

// encodeRootCertificates returns Mozilla's roots, for brokers, webhooks and collectors. PEM cannot express a root's constraint.
func encodeRootCertificates() (content []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			content = append(content, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return content
}

func (o *options) encodeLayer() ([]byte, error) {
	binary, err := os.ReadFile(o.binaryPath)
	if err != nil {
		return nil, err
	}
	var layer bytes.Buffer
	writer := tar.NewWriter(&layer)
	for _, entry := range []struct {
		// path ends with a slash for a directory.
		path    string
		mode    int64
		ownerID int
		content []byte
	}{
		{"/etc/", 0o755, 0, nil},
		{"/etc/group", 0o644, 0, fmt.Appendf(nil, "root:x:0:\ntallyport:x:%d:\n", userID)},
		{"/etc/passwd", 0o644, 0, fmt.Appendf(nil, "root:x:0:0::/:/sbin/nologin\ntallyport:x:%d:%[1]d::%s:/sbin/nologin\n", userID, stateDirectory)},
		{"/etc/ssl/", 0o755, 0, nil},
		{"/etc/ssl/certs/", 0o755, 0, nil},
		{"/etc/ssl/certs/ca-certificates.crt", 0o644, 0, encodeRootCertificates()},
		{"/tmp/", 0o1777, 0, nil},
		{"/usr/", 0o755, 0, nil},
		{"/usr/local/", 0o755, 0, nil},
		{"/usr/local/bin/", 0o755, 0, nil},
		{binaryPath, 0o755, 0, binary},
		{"/var/", 0o755, 0, nil},
		{"/var/lib/", 0o755, 0, nil},
		{stateDirectory + "/", 0o700, userID, nil},
	} {
		header := &tar.Header{
			Name: strings.TrimPrefix(entry.path, "/"), Mode: entry.mode, Uid: entry.ownerID, Gid: entry.ownerID,
			Size: int64(len(entry.content)), ModTime: time.Unix(o.unixTime, 0),
		}
		if err := writer.WriteHeader(header); err != nil {
			return nil, err
		}
		if _, err := writer.Write(entry.content); err != nil {
			return nil, err
		}
	}
	err = writer.Close()
	return layer.Bytes(), err
}
