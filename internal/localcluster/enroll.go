package localcluster

import (
	"context"
	"crypto/ed25519"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/internal/config"
	"github.com/kaldmark-port/tallyport/internal/seat/operator"
	"github.com/kaldmark-port/tallyport/record"
)

// Enroll sends each enrollment to its owner's seat, which must be ready and reachable from this
// machine, and returns when all are final. It replaces existing keys; it does not revoke.
func (l *Layout) Enroll(ctx context.Context, enrollments []record.Enrollment) error {
	// A principal without a name identifies an owner and a role.
	batches := map[record.Principal][]operator.Entry{}
	for _, enrollment := range enrollments {
		key := record.Principal{Owner: enrollment.Principal.Owner, Role: enrollment.Principal.Role}
		batches[key] = append(batches[key], operator.Entry{Name: enrollment.Principal.Name, Key: enrollment.Key})
	}
	group, ctx := errgroup.WithContext(ctx)
	for key, entries := range batches {
		group.Go(func() error {
			client, err := l.NewOperatorClient(key.Owner)
			if err == nil {
				_, err = client.Enroll(ctx, operator.EnrollRequest{Role: key.Role, Entries: entries, Replace: true})
			}
			return err
		})
	}
	return group.Wait()
}

// enrollOwnPrincipals waits for the selected seats, and enrolls what Create made for their owners.
func (c *Cluster) enrollOwnPrincipals(ctx context.Context) error {
	var enrollments []record.Enrollment
	for _, seat := range c.listSelected(RoleSeat) {
		if err := c.waitForStatus(ctx, seat.Owner, c.ListNames(RoleSeat), isReady); err != nil {
			return err
		}
		if seat.Owner == 0 {
			if err := c.enrollCredentials(ctx); err != nil {
				return err
			}
		}
		own, err := c.listWorkerEnrollments(seat.Owner)
		if err != nil {
			return err
		}
		enrollments = append(enrollments, own...)
	}
	return c.Enroll(ctx, enrollments)
}

func (l *Layout) listWorkerEnrollments(owner record.Owner) (enrollments []record.Enrollment, err error) {
	for _, worker := range l.listOwnWorkers(owner) {
		key, err := config.LoadKey(l.getWorkerKeyPath(worker))
		if err != nil {
			return nil, err
		}
		principal := record.Principal{Owner: owner, Role: record.RoleWorker, Name: worker.getWorkerName()}
		enrollments = append(enrollments, record.Enrollment{Principal: principal, Key: record.GetPublicKey(key)})
	}
	return enrollments, nil
}

// LoadWorkerKeys returns the private keys of owner's workers.
func (l *Layout) LoadWorkerKeys(owner record.Owner) (map[record.PublicKey]ed25519.PrivateKey, error) {
	keys := map[record.PublicKey]ed25519.PrivateKey{}
	for _, worker := range l.listOwnWorkers(owner) {
		key, err := config.LoadKey(l.getWorkerKeyPath(worker))
		if err != nil {
			return nil, err
		}
		keys[record.GetPublicKey(key)] = key
	}
	return keys, nil
}
