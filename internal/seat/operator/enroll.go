package operator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/signature"
	"github.com/kaldmark-port/tallyport/record"
)

// keysPerTask amortizes a goroutine over about 50 ms of key validation.
const keysPerTask = 1000

// Entry sets the key of one principal. The zero key revokes it.
type Entry struct {
	Name string           `json:"name"`
	Key  record.PublicKey `json:"key,omitzero"`
}

// EnrollRequest changes principals of one role.
type EnrollRequest struct {
	Role    record.Role `json:"role"`
	Entries []Entry     `json:"entries"`
	// Revoke must be set exactly if the entries have no keys, so that a missing key revokes nothing.
	Revoke bool `json:"revoke,omitempty"`
	// Replace allows a new key for a name that is enrolled or revoked.
	Replace bool `json:"replace,omitempty"`
	// SkipFormerKeys leaves out each entry whose name may have had its key before, and has lost it.
	SkipFormerKeys bool `json:"skip_former_keys,omitempty"`
}

// EnrollResponse counts the entries of a request by their effect.
type EnrollResponse struct {
	Changed   int `json:"changed"`
	Unchanged int `json:"unchanged"`
	// Skipped has the names that SkipFormerKeys has left out.
	Skipped []string `json:"skipped,omitempty"`
}

// Add includes the response to a further request.
func (r *EnrollResponse) Add(other EnrollResponse) {
	r.Changed, r.Unchanged, r.Skipped = r.Changed+other.Changed, r.Unchanged+other.Unchanged, append(r.Skipped, other.Skipped...)
}

func (c *Config) applyEnrollments(ctx context.Context, request *EnrollRequest) (response EnrollResponse, err error) {
	if err := request.validate(); err != nil {
		return response, statusError{http.StatusBadRequest, err}
	}
	if phase := c.Backend.GetStatus().Phase; phase != PhaseReady {
		return response, statusError{http.StatusServiceUnavailable, fmt.Errorf("seat is in phase %s; retry when it is ready", phase)}
	}
	var enrollments []record.Enrollment
	var skippedNames []string
	checkedKeys := map[string]record.PublicKey{}
	for _, entry := range request.Entries {
		enrollment := record.Enrollment{Principal: record.Principal{Owner: c.Owner, Role: request.Role, Name: entry.Name}, Key: entry.Key}
		if request.SkipFormerKeys && !request.Revoke {
			currentKey, mayBeFormer := c.CheckFormerKey(enrollment)
			if checkedKeys[entry.Name] = currentKey; mayBeFormer && currentKey != entry.Key {
				skippedNames = append(skippedNames, entry.Name)
				continue
			}
		}
		enrollments = append(enrollments, enrollment)
	}
	changedNames := map[string]bool{}
	err = c.Backend.Enroll(ctx, enrollments, func(enrollment record.Enrollment, currentKey record.PublicKey, known bool) error {
		name := enrollment.Principal.Name
		switch checkedKey, wasChecked := checkedKeys[name]; {
		case !known && request.Revoke:
			return fmt.Errorf("%s %s is not enrolled", request.Role, name)
		case known && currentKey == enrollment.Key:
		case wasChecked && currentKey != checkedKey:
			return fmt.Errorf("the key of %s %s has changed during the request", request.Role, name)
		case known && !request.Revoke && !request.Replace:
			return fmt.Errorf("%s %s is revoked or has another key; re-key it with --replace (\"replace\" in JSON)", request.Role, name)
		default:
			changedNames[name] = true
		}
		return nil
	})
	if err != nil {
		return response, err
	}
	response = EnrollResponse{Changed: len(changedNames), Unchanged: len(enrollments) - len(changedNames), Skipped: skippedNames}
	if response.Changed > 0 {
		c.Logger.Info("enrollments are final", "role", request.Role, "count", response.Changed, "revoke", request.Revoke)
	}
	return response, nil
}

func (r *EnrollRequest) validate() error {
	if r.Role == 0 || len(r.Entries) == 0 {
		return errors.New("role and at least one entry are required")
	}
	names := make(map[string]bool, len(r.Entries))
	for _, entry := range r.Entries {
		if err := record.ValidateName(entry.Name); err != nil {
			return err
		}
		if names[entry.Name] {
			return fmt.Errorf("name %s appears twice", entry.Name)
		}
		names[entry.Name] = true
		if r.Revoke != (entry.Key == record.PublicKey{}) {
			return fmt.Errorf("entry %s must have a key, unless revoke is true, and then none", entry.Name)
		}
	}
	if r.Revoke {
		return nil
	}
	if r.Role == record.RoleWorker {
		holders := make(map[record.PublicKey]string, len(r.Entries))
		for _, entry := range r.Entries {
			if holder, found := holders[entry.Key]; found {
				return fmt.Errorf("workers %s and %s have the same key; each worker needs its own", holder, entry.Name)
			}
			holders[entry.Key] = entry.Name
		}
	}
	return validateKeys(r.Entries)
}

// validateKeys uses at most half of the cores, so that the seat keeps up with the log meanwhile.
func validateKeys(entries []Entry) error {
	var group errgroup.Group
	group.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	for chunk := range slices.Chunk(entries, keysPerTask) {
		group.Go(func() error {
			for _, entry := range chunk {
				if err := signature.ValidateKey(entry.Key); err != nil {
					return fmt.Errorf("key of %s: %w", entry.Name, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}
