// Writes verifier.html.
import { writeFileSync } from "node:fs";
import { PAGE_URL, buildPage } from "./page.js";

writeFileSync(PAGE_URL, buildPage());
