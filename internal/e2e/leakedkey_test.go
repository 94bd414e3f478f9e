package e2e

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/engine"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/seat"
	"github.com/kaldmark-port/tallyport/record"
)

// keyHolder signs payloads that the seat did not build, as another holder of its key can.
type keyHolder struct {
	engine.Application
	payloads chan []byte
}

func (h keyHolder) TakePayload(maxBytes int, backlogged bool) []byte {
	select {
	case encoded := <-h.payloads:
		return encoded
	default:
		return h.Application.TakePayload(maxBytes, backlogged)
	}
}

// leakSigningKey restarts the seat of owner in this process. That seat's blocks carry what the channel gets.
func (p *testPort) leakSigningKey(owner *testOwner) (_ record.Owner, _ chan<- []byte, stopSeat func()) {
	owner.seat.kill()
	seatConfig, err := config.LoadSeat(owner.getPath("seat.toml"))
	require.NoError(p.t, err)
	logFile, err := os.Create(owner.getPath("leaked.log"))
	require.NoError(p.t, err)
	ctx, cancel := context.WithCancel(p.ctx)
	payloads, result := make(chan []byte, 1), make(chan error, 1)
	go func() {
		result <- seat.Run(ctx, seatConfig, seat.Options{
			Logger:          slog.New(slog.NewTextHandler(logFile, &slog.HandlerOptions{Level: slog.LevelDebug})),
			WrapApplication: func(inner engine.Application) engine.Application { return keyHolder{inner, payloads} },
		})
	}()
	stopSeat = sync.OnceFunc(func() {
		cancel()
		require.NoError(p.t, errors.Join(<-result, logFile.Close()))
	})
	p.t.Cleanup(stopSeat)
	p.waitForText("adopted the enrolled keys", 1, func() string { return owner.readFile("leaked.log") })
	p.waitForSeats(0, owner)
	return seatConfig.Owner, payloads, stopSeat
}

func (p *testPort) waitForText(text string, expectedCount int, readText func() string) {
	waitUntil(p.ctx, p.t, func() error {
		if actual := readText(); strings.Count(actual, text) != expectedCount {
			return fmt.Errorf("expected %q %d times in %s", text, expectedCount, actual)
		}
		return nil
	})
}

func TestRotationRevokesOnlyTheKeysThatAnotherHolderEnrolled(t *testing.T) {
	checkRotationAfterLeak(t, false)
}

func TestRotationRevokesForeignKeysThatTheSeatSawBeforeARestart(t *testing.T) {
	checkRotationAfterLeak(t, true)
}

func checkRotationAfterLeak(t *testing.T, restartsSeat bool) {
	p := startPort(beginClusterTest(t), t)
	owner := p.owners[0]
	ownerIndex, payloads, stopSeat := p.leakSigningKey(owner)
	owner.addPrincipal("device", "camera")
	forged := new(payload.Payload)
	roles := []record.Role{record.RoleWorker, record.RoleReader, record.RoleDevice}
	for _, role := range roles {
		enrollment := record.Enrollment{Principal: record.Principal{Owner: ownerIndex, Role: role, Name: "forged"}, Key: record.PublicKey{1}}
		forged.Enrollments = append(forged.Enrollments, payload.Enrollment{Enrollment: enrollment})
	}
	listPrincipals := func() (text string) {
		for _, role := range roles {
			text += owner.run(0, "%s list --config seat.toml", role).stdout
		}
		return text
	}
	payloads <- forged.Append(nil)
	p.waitForText("forged", len(roles), listPrincipals)
	if restartsSeat {
		stopSeat()
		p.leakSigningKey(owner)
	}

	owner.run(0, "owner rotate-keys --directory .")
	owner.run(0, "manifest amend --manifest consortium.toml --owner-file owner.toml --output keys.toml")
	owner.enactAmendment("keys.toml", p.owners[:5]...)
	p.waitForText("entered a new epoch", 1, func() string { return owner.readFile("leaked.log") })
	require.Equal(t, len(roles), strings.Count(owner.readFile("leaked.log"), "revoking a key"))
	require.Equal(t, len(roles), strings.Count(owner.readFile("leaked.log"), "name=forged"))
	p.waitForSeats(1, owner)
	p.waitForText("revoked", len(roles), listPrincipals)
	owner.submitJob("gate", "gate.json")
	owner.submitJob("camera", "camera.json")
}
