//go:build !linux

package cpulimit

import (
	"errors"
	"time"
)

func readCPUTime(int) (time.Duration, error) { return 0, errors.ErrUnsupported }
