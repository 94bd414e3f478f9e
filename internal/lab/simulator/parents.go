package simulator

import (
	"encoding/binary"
	"slices"

	"github.com/kaldmark-port/tallyport/record"
)

// parentSet holds the parents of a composed block by author. Round 0 means none.
type parentSet [record.OwnerCount]record.BlockReference

func (p parentSet) listReferences() []record.BlockReference {
	return slices.DeleteFunc(p[:], func(parent record.BlockReference) bool { return parent.Round == 0 })
}

func (p parentSet) hasQuorum(round uint64) bool {
	return len(slices.DeleteFunc(p[:], func(parent record.BlockReference) bool { return parent.Round != round })) >= record.Quorum
}

// replaceParent sets the parent of one author, unless that leaves no quorum in previousRound.
func (p *parentSet) replaceParent(parent record.BlockReference, previousRound uint64) (isReplaced bool) {
	changed := *p
	if changed[parent.Author] = parent; !changed.hasQuorum(previousRound) {
		return false
	}
	*p = changed
	return true
}

func (c *coalition) inventReference(author record.Owner, round uint64) record.BlockReference {
	reference := record.BlockReference{Round: round, Author: author}
	binary.BigEndian.PutUint64(reference.Digest[:], c.random.Uint64())
	c.counters["InventedParents"]++
	return reference
}

// addParentNearGCRound gives author's block of round an invented parent, offset rounds beyond the GC depth.
// That is the GC round of a commit in the next few rounds. An offset of 0 adds none.
func (c *coalition) addParentNearGCRound(parents *parentSet, author record.Owner, round, offset uint64) {
	if depth := uint64(c.consortium.Manifest.GCDepthRounds) + offset; offset > 0 && round > depth {
		parents.replaceParent(c.inventReference(c.getColluder(author), round-depth), round-1)
	}
}

// chooseParents returns valid parents for a block of the attack's current round.
func (a *attack) chooseParents(author record.Owner, version int) (parents parentSet) {
	if a.round == 1 {
		return parents
	}
	for _, owner := range a.owners {
		isLinked := owner == author && a.linksOwn || owner != author && a.linksColluder
		if tips := a.tips[owner]; isLinked && len(tips) > 0 && tips[0].Reference.Round < a.round {
			if a.mixesVersions {
				version = a.random.IntN(len(tips))
			}
			parents[owner] = tips[version%len(tips)].Reference
		}
	}
	parents = a.completeQuorum(parents, a.round-1)
	if !a.drawChance(a.inventionProbability) {
		return parents
	}
	for _, owner := range a.random.Perm(record.OwnerCount) {
		if parents.replaceParent(a.inventReference(record.Owner(owner), a.drawOldRound(a.round-1)), a.round-1) {
			break
		}
	}
	return parents
}

// completeQuorum adds blocks of round until parents has a quorum of them: honest ones, then faulty ones, which
// may replace older parents, and then invented ones.
func (c *coalition) completeQuorum(parents parentSet, round uint64) parentSet {
	var honestOwners []record.Owner
	for _, member := range c.listHonestNodes() {
		honestOwners = append(honestOwners, member.owner)
	}
	shuffleElements(c.simulation, honestOwners)
	for _, owner := range slices.Concat(honestOwners, c.owners) {
		if twins := c.blocks[signingSlot{owner, round}]; len(twins) > 0 && parents[owner].Round != round && !parents.hasQuorum(round) {
			parents[owner] = twins[0].Reference
		}
	}
	for _, owner := range honestOwners {
		if parents[owner].Round != round && !parents.hasQuorum(round) {
			parents[owner] = c.inventReference(owner, round)
		}
	}
	return parents
}
