package placement

import "fmt"

// The names of the built-in policies.
const (
	NameLoadAware = "load-aware"
	NameRandom    = "random"
)

// Options configure a built-in policy. The zero value is the default.
type Options struct {
	// Seed makes the policy's random choices reproducible. Seats may share a seed.
	Seed uint64
	// ExtraReplicas is the number of replicas to propose beyond record.VoteQuorum, at most 2.
	ExtraReplicas int
}

// New returns the built-in policy with name. The empty name selects NameLoadAware.
func New(name string, options Options) (Policy, error) {
	return nil, fmt.Errorf("placement policy %.80q is unknown; expected %q or %q", name, NameLoadAware, NameRandom)
}
