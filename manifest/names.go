package manifest

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/record"
)

// FindOwner returns the index of the owner with name.
func (d *Definition) FindOwner(name string) (record.Owner, error) {
	for index := range d.Owners {
		if d.Owners[index].Name == name {
			return record.Owner(index), nil
		}
	}
	names := make([]string, len(d.Owners))
	for index := range d.Owners {
		names[index] = d.Owners[index].Name
	}
	return 0, fmt.Errorf("owner %.80q is not in the manifest; its owners are %s", name, strings.Join(names, ", "))
}

// FormatJobID returns id as owner/device/sequence.
func (d *Definition) FormatJobID(id record.JobID) string {
	return d.Owners[id.Device.Owner].Name + "/" + id.Device.Name + "/" + strconv.FormatUint(id.Sequence, 10)
}

// ParseJobID is the inverse of FormatJobID.
func (d *Definition) ParseJobID(text string) (record.JobID, error) {
	return parseJobID(text, d.FindOwner)
}

func parseJobID(text string, findOwner func(string) (record.Owner, error)) (record.JobID, error) {
	parts := strings.SplitN(text, "/", 3)
	if len(parts) != 3 {
		return record.JobID{}, fmt.Errorf("job ID %.200q must have the form owner/device/sequence", text)
	}
	owner, err := findOwner(parts[0])
	if err == nil {
		err = record.ValidateName(parts[1])
	}
	if err != nil {
		return record.JobID{}, fmt.Errorf("job ID %.200q: %w", text, err)
	}
	sequence, err := strconv.ParseUint(parts[2], 10, 64)
	if err != nil || sequence > codec.MaxSafeInteger || parts[2][0] == '0' {
		return record.JobID{}, fmt.Errorf("job ID %.200q: sequence must be a positive integer without leading zeros", text)
	}
	return record.JobID{Device: record.DeviceID{Owner: owner, Name: parts[1]}, Sequence: sequence}, nil
}
