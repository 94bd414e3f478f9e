package config

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/internal/epochs"
	"github.com/kaldmark-port/tallyport/manifest"
)

const (
	keyBlockType  = "PRIVATE KEY"
	minTokenBytes = 16
	// forbiddenSecretBits leaves group read permission, which systemd credentials and Kubernetes secrets have.
	forbiddenSecretBits fs.FileMode = 0o027
	mountedSecretAdvice             = "for a Kubernetes secret, set defaultMode: 0440 and the pod's fsGroup"
)

// CreateKey generates an Ed25519 key and stores it at path as PKCS #8 PEM, with mode 0600. It never
// replaces an existing file.
func CreateKey(path string) (ed25519.PrivateKey, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return key, writeFile(path, pem.EncodeToMemory(&pem.Block{Type: keyBlockType, Bytes: encoded}), 0o600, os.Link)
}

// LoadKey reads an Ed25519 key in PKCS #8 PEM. It rejects a file that other users can access.
func LoadKey(path string) (ed25519.PrivateKey, error) {
	content, err := readSecretFile(path)
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(content); block != nil && block.Type == keyBlockType {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s is not an Ed25519 private key in PKCS #8 PEM format", path)
}

// CreateToken stores a random bearer token at path, with mode 0600. It never replaces an existing file.
func CreateToken(path string) error {
	return writeFile(path, []byte(rand.Text()+"\n"), 0o600, os.Link)
}

func loadToken(path string) (string, error) {
	content, err := readSecretFile(path)
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(string(content))
	if len(token) < minTokenBytes || strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return "", fmt.Errorf("%s must hold one token of at least %d printable ASCII characters", path, minTokenBytes)
	}
	return token, nil
}

func readSecretFile(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.Mode().IsRegular() && info.Mode()&forbiddenSecretBits != 0 {
		return nil, fmt.Errorf("%s has mode %04o, which gives other users access; run: chmod 600 %[1]s (%[3]s)", path, info.Mode().Perm(), mountedSecretAdvice)
	}
	content, err := readTextFile(path)
	if errors.Is(err, fs.ErrPermission) {
		err = fmt.Errorf("%w; user %d or one of its groups must own it (%s)", err, os.Geteuid(), mountedSecretAdvice)
	}
	return content, err
}

// replaceLinkedFile is ReplaceFile for a file that its user has named. If path is a link, it replaces the target.
func replaceLinkedFile(path string, content []byte, mode fs.FileMode) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	return ReplaceFile(path, content, mode)
}

// ReplaceFile writes content to path atomically and durably.
func ReplaceFile(path string, content []byte, mode fs.FileMode) error {
	return writeFile(path, content, mode, os.Rename)
}

// writeFile syncs content to a temporary file, and calls publish to give that file the name path.
func writeFile(path string, content []byte, mode fs.FileMode, publish func(temporaryPath, path string) error) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer directory.Close()
	file, err := os.CreateTemp(directory.Name(), ".tmp-*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer os.Remove(file.Name())
	_, err = file.Write(content)
	if err = errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err == nil {
		err = publish(file.Name(), path)
	}
	if linkError, ok := errors.AsType[*os.LinkError](err); ok {
		err = linkError.Err
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return directory.Sync()
}

// WriteEpochFile stores the known proofs in a directory that several processes may write to. It keeps
// a valid file with at least as many, since another process may know more epochs.
func WriteEpochFile(directory string, m *manifest.Manifest) error {
	if m.GetLatest().Epoch == 0 {
		return nil
	}
	path, content := filepath.Join(directory, epochs.FileName), epochs.EncodeFile(m)
	existing, err := epochs.ReadFile(vfs.Default, directory)
	if bytes.Equal(existing, content) || err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, durable.ErrInvalidContent) {
		return err
	}
	if proven, err := epochs.VerifyFile(existing, m); err == nil && proven.Epoch >= m.GetLatest().Epoch {
		return nil
	}
	if err := epochs.QuarantineFile(vfs.Default, directory, m); err != nil {
		return err
	}
	return ReplaceFile(path, content, 0o644)
}
