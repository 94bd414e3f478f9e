package gateway

import (
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/durable"
	"github.com/kaldmark-port/tallyport/record"
)

const (
	// deviceFileName is the config.GatewayDevice in a device's directory.
	deviceFileName = "gateway.toml"
	// fileCheckInterval is how long a changed device file or TLS certificate may go unnoticed.
	fileCheckInterval = time.Second
)

// ErrUnknownDevice reports a name that the gateway does not serve.
var ErrUnknownDevice = errors.New("the gateway has no such device")

var errInvalidToken = errors.New("the token is missing or invalid; send the one that \"tallyport gateway add\" printed, as \"Authorization: Bearer TOKEN\"")

// Registry holds a gateway's devices. Each has a directory as "tallyport device init" creates it, with a further file.
// The registry reads a device on first use, and follows changes. It is safe for concurrent use.
type Registry struct {
	config *config.Gateway
	// cache maps a name to its *Device.
	cache sync.Map
}

// Device is a device's settings. It never changes.
type Device struct {
	Name string
	config.GatewayDevice

	file      fs.FileInfo
	checkedAt time.Time
}

// NewRegistry returns the registry in settings.DeviceDirectory.
func NewRegistry(settings *config.Gateway) *Registry { return &Registry{config: settings} }

// GetDirectory returns the directory of the device with name, which must be valid.
func (r *Registry) GetDirectory(name string) string {
	return filepath.Join(r.config.DeviceDirectory, name)
}

func (r *Registry) getFilePath(name string) string {
	return filepath.Join(r.GetDirectory(name), deviceFileName)
}

// LoadIdentity reads the key of the device with name.
func (r *Registry) LoadIdentity(name string) (client.Identity, error) {
	identity, err := client.LoadIdentity(r.GetDirectory(name), r.config.Consortium)
	if err == nil && (identity.Principal.Name != name || identity.Principal.Role != record.RoleDevice) {
		err = fmt.Errorf("%s holds the key of %s %s, expected device %s", r.GetDirectory(name), identity.Principal.Role, identity.Principal.Name, name)
	}
	return identity, err
}

func isSameVersion(first, second fs.FileInfo) bool {
	return os.SameFile(first, second) && first.ModTime().Equal(second.ModTime()) && first.Size() == second.Size()
}

// FindDevice returns the device with name, or ErrUnknownDevice.
func (r *Registry) FindDevice(name string) (*Device, error) {
	value, _ := r.cache.Load(name)
	cached, _ := value.(*Device)
	if cached != nil && time.Since(cached.checkedAt) < fileCheckInterval {
		return cached, nil
	}
	if err := record.ValidateName(name); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnknownDevice, err)
	}
	file, err := os.Stat(r.getFilePath(name))
	device := &Device{Name: name, file: file, checkedAt: time.Now()}
	switch {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR):
		err = fmt.Errorf("%w: %s", ErrUnknownDevice, name)
	case err != nil:
	case cached != nil && isSameVersion(cached.file, file):
		device.GatewayDevice = cached.GatewayDevice
	default:
		device.GatewayDevice, err = config.LoadGatewayDevice(r.getFilePath(name))
	}
	if err != nil {
		r.cache.Delete(name)
		return nil, err
	}
	r.cache.Store(name, device)
	return device, nil
}

// authenticateToken returns the device of a token, which has the form NAME.SECRET.
func (r *Registry) authenticateToken(token string) (*Device, error) {
	device, err := r.FindDevice(token[:max(strings.LastIndexByte(token, '.'), 0)])
	if errors.Is(err, ErrUnknownDevice) || err == nil && subtle.ConstantTimeCompare([]byte(token), []byte(device.Token)) != 1 {
		return nil, errInvalidToken
	}
	return device, err
}

// ListNames returns the names of all devices, sorted.
func (r *Registry) ListNames() (names []string, _ error) {
	entries, err := os.ReadDir(r.config.DeviceDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if _, err := r.FindDevice(entry.Name()); !errors.Is(err, ErrUnknownDevice) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// NewToken returns a random token for the device with name.
func NewToken(name string) string { return name + "." + rand.Text() }

// WriteDevice stores the settings of a device whose directory exists.
func (r *Registry) WriteDevice(device *Device) error {
	return device.Write(r.getFilePath(device.Name))
}

// RemoveDevice ends the gateway's service for a device. It keeps the key, which the device's open jobs need.
func (r *Registry) RemoveDevice(name string) error {
	if _, err := r.FindDevice(name); errors.Is(err, ErrUnknownDevice) {
		return err
	}
	return errors.Join(os.Remove(r.getFilePath(name)), durable.SyncDirectory(vfs.Default, r.GetDirectory(name)))
}
