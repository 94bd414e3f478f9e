package localcluster

import (
	"errors"

	"github.com/kaldmark-port/tallyport/internal/config"
)

func initSeat(*config.Seat) error { return errors.New("internal/seat is not linked yet") }
