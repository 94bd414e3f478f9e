package coldchain

// ReadLogWithBudget is ReadLog with the budget for text, whose count a test can then read.
var ReadLogWithBudget = readLog
