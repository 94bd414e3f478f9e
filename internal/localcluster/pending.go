package localcluster

import (
	"errors"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/record"
)

func initSeat(*config.Seat) error { return errors.New("internal/seat is not linked yet") }

func (l *Layout) writeCredentials() error { return nil }

func (l *Layout) listCredentialEnrollments() ([]record.Enrollment, error) { return nil, nil }
