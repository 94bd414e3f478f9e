package operator

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/record"
)

// Principal is what the log holds about one of the owner's devices, readers or workers.
type Principal struct {
	Entry
	// State is "revoked", or else "enrolled" for a device or reader, and "up", "draining" or "down" for a worker.
	State string `json:"state"`
	// Revision counts the enrollments and revocations of a device or reader.
	Revision uint32 `json:"revision,omitzero"`
	// LastSequence is that of a device's newest job.
	LastSequence uint64 `json:"last_sequence"`
	// The remaining fields are a worker's.
	Address  string `json:"address"`
	Slots    uint16 `json:"slots"`
	OpenRuns int    `json:"open_runs"`
}

func (c *Config) servePrincipals(writer http.ResponseWriter, request *http.Request) {
	var role record.Role
	if err := role.UnmarshalText([]byte(request.FormValue("role"))); err != nil {
		http.Error(writer, "role must be device, reader or worker", http.StatusBadRequest)
		return
	}
	if phase := c.Backend.GetStatus().Phase; phase != PhaseReady && phase != PhaseStalled {
		http.Error(writer, fmt.Sprintf("seat is in phase %s, so its list may be outdated; retry when it is ready", phase), http.StatusServiceUnavailable)
		return
	}
	principals := append([]Principal{}, c.ListPrincipals(role)...)
	for index := range principals {
		if principals[index].Key == (record.PublicKey{}) {
			principals[index].State = "revoked"
		}
	}
	slices.SortFunc(principals, func(a, b Principal) int { return strings.Compare(a.Name, b.Name) })
	WriteJSON(writer, principals)
}
