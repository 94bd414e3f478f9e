package kernel

var (
	CheckAnswers   = checkAnswers
	ComputeAnswers = computeAnswers
)
