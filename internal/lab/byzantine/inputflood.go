package byzantine

import (
	"github.com/kaldmark-port/tallyport/internal/kernel/sample"
	"github.com/kaldmark-port/tallyport/internal/lab/faults"
	"github.com/kaldmark-port/tallyport/internal/lab/workload"
)

// newInputFlooder implements flood_with_inputs. Only the limit on its open jobs paces it. Its longest jobs
// have the smallest real input, to take the most slots for each byte, and shorter ones have larger inputs, to load the links.
func newInputFlooder(s *faultySeat) jobFlooder {
	return jobFlooder{
		seat: s, flood: s.newBehavior(faults.FloodWithInputs), devicePrefix: "input-flood", jobsPerPoll: maxOpenFloodJobs, uploads: true,
		createInput: func(costLevel int) []byte {
			return sample.Generate(s.Manifest.Kernels[0].Name, uint64(costLevel), (1+costLevel)*workload.MinRealInputBytes)
		},
	}
}

// newLinkFlooder implements flood_links. Its jobs take the most bytes for each slot.
func newLinkFlooder(s *faultySeat) jobFlooder {
	const inputBytes = 5_000_000
	return jobFlooder{
		seat: s, flood: s.newBehavior(faults.FloodLinks), devicePrefix: "link-flood", jobsPerPoll: 2, uploads: true, usesLeastCost: true,
		createInput: func(int) []byte { return make([]byte, inputBytes) },
	}
}
