output="{\"parameters\":\"$parameters\"}"
