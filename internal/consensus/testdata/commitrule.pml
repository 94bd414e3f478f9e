/*
 * The decision of one leader (commitrule.go), for five honest seats and two faulty ones. `make test-model` checks it.
 *
 * The leader may sign the twins A and B. An honest seat has one block in each round. A faulty seat has every valid
 * block, and shows each observer any of them. Seats of one kind are interchangeable, so sets of blocks are counts.
 * The model picks the honest blocks of two rounds, and then the history of any anchor. It asserts that the anchor
 * decides what any seat can have decided directly, and that no two direct decisions differ.
 *
 * Each of the macros SIX_SUPPORTERS, NO_UNOPPOSED_RULE and NO_REJECTERS plants a bug, which must fail an assertion.
 */
#define HONEST 5
#define FAULTY 2
#define QUORUM 5

#ifdef SIX_SUPPORTERS
#define UNANIMITY 6
#else
#define UNANIMITY 7
#endif

/* Blocks of round r+1 by what they support: those of all honest seats, one block's parents, and the anchor's history. */
byte honestA, honestB, honestNone;
byte parentsA, parentsB, parentsNone;
byte historyA, historyB, historyNone;
/* Faulty authors with a block in the history that does not support A, or B. */
byte faultyAgainstA, faultyAgainstB;
/* Honest authors of round r+2. */
byte confirmersA, confirmersB, rejecters;
/* The anchor's history in round r+2. */
byte honestVoterCount;
bool hasConfirmationA, hasConfirmationB;

#define MAX(first, second) (first > second -> first : second)

/* chooseParents picks one block of round r+2, and adds it to the anchor's history if isInHistory. */
inline chooseParents(isInHistory) {
	select(parentsA : 0 .. honestA); select(parentsB : 0 .. honestB); select(parentsNone : 0 .. honestNone);
	select(faultyA : 0 .. FAULTY); select(faultyB : 0 .. FAULTY - faultyA); select(faultyNone : 0 .. FAULTY - faultyA - faultyB);
	parentsA + parentsB + parentsNone + faultyA + faultyB + faultyNone >= QUORUM;
	if
	:: isInHistory ->
		/* The union of the histories has at least as many blocks as any of them. The last step adds more. */
		historyA = MAX(historyA, parentsA); historyB = MAX(historyB, parentsB); historyNone = MAX(historyNone, parentsNone);
		faultyAgainstA = MAX(faultyAgainstA, faultyB + faultyNone); faultyAgainstB = MAX(faultyAgainstB, faultyA + faultyNone);
		hasConfirmationA = hasConfirmationA || parentsA + faultyA >= QUORUM;
		hasConfirmationB = hasConfirmationB || parentsB + faultyB >= QUORUM
	:: else
	fi;
	parentsA = parentsA + faultyA; parentsB = parentsB + faultyB; parentsNone = parentsNone + faultyNone;
	faultyA = 0; faultyB = 0; faultyNone = 0
}

inline clearParents() { parentsA = 0; parentsB = 0; parentsNone = 0 }

active proctype decideLeader() {
	byte seat, faultyA, faultyB, faultyNone, count;
	bit isLinked;
	bool commitsA, commitsB, skips, anchorCommitsA, anchorCommitsB;

	select(honestA : 0 .. HONEST); select(honestB : 0 .. HONEST - honestA); honestNone = HONEST - honestA - honestB;
	for (seat : 1 .. HONEST) { atomic {
		select(isLinked : 0 .. 1);
		chooseParents(isLinked);
		honestVoterCount = honestVoterCount + isLinked; isLinked = 0;
		confirmersA = confirmersA + (parentsA >= QUORUM); confirmersB = confirmersB + (parentsB >= QUORUM);
		rejecters = rejecters + (parentsNone > FAULTY);
		clearParents()
	} }
	honestVoterCount + FAULTY >= QUORUM;
	do /* Any number of faulty blocks of round r+2. */
	:: atomic { chooseParents(true); clearParents() }
	:: break
	od;
	/* Later blocks may link any further block of round r+1. */
	select(count : historyA .. honestA); historyA = count;
	select(count : historyB .. honestB); historyB = count;
	select(count : historyNone .. honestNone); historyNone = count;
	select(count : faultyAgainstA .. FAULTY); faultyAgainstA = count;
	select(count : faultyAgainstB .. FAULTY); faultyAgainstB = count;

	commitsA = confirmersA + FAULTY >= QUORUM || honestA + FAULTY >= UNANIMITY;
	commitsB = confirmersB + FAULTY >= QUORUM || honestB + FAULTY >= UNANIMITY;
#ifdef NO_REJECTERS
	skips = honestNone + FAULTY >= QUORUM;
#else
	skips = honestNone + FAULTY >= QUORUM && rejecters + FAULTY >= QUORUM;
#endif
	anchorCommitsA = hasConfirmationA; anchorCommitsB = hasConfirmationB;
#ifndef NO_UNOPPOSED_RULE
	if
	:: !hasConfirmationA && !hasConfirmationB ->
		anchorCommitsA = historyB + historyNone + faultyAgainstA <= FAULTY;
		anchorCommitsB = historyA + historyNone + faultyAgainstB <= FAULTY
	:: else
	fi;
#endif
	assert(commitsA + commitsB + skips <= 1);
	assert(!(anchorCommitsA && anchorCommitsB));
	assert(!commitsA || anchorCommitsA);
	assert(!commitsB || anchorCommitsB);
	assert(!skips || !anchorCommitsA && !anchorCommitsB)
}
