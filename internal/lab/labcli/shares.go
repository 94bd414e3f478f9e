package labcli

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/kaldmark-port/tallyport/record"
)

// shareList is a flag with each owner's weight. The zero value gives equal shares.
type shareList [record.OwnerCount]uint32

func (s *shareList) String() string {
	weights := make([]string, len(s))
	for index, share := range s {
		weights[index] = fmt.Sprint(max(share, 1))
	}
	return strings.Join(weights, ",")
}

func (*shareList) Type() string { return "weights" }

func (s *shareList) Set(text string) error {
	weights := strings.Split(text, ",")
	for index, weight := range weights {
		share, err := strconv.ParseUint(strings.TrimSpace(weight), 10, 20)
		if err != nil || share == 0 || len(weights) != len(s) {
			return fmt.Errorf("expected %d integers from 1 to %d, such as 4,1,1,1,1,1,1", len(s), 1<<20-1)
		}
		s[index] = uint32(share)
	}
	return nil
}
