package budget

// CloseUnits is the price of a close in the vote budget, as of three votes. A triple that is checked ends its job or is junk, so it
// costs no more: a rival's relay could otherwise spend the budget of the seats that must show its triples.
const CloseUnits = 4
