// Each file here is a library's quick start, whose argument is the URL of an empty database.
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";

export const url = process.argv[2];
export const show = (value) => console.log(JSON.stringify(value));

// folderWith returns a temporary folder that has some files.
export function folderWith(files) {
  const folder = mkdtempSync(join(tmpdir(), "quick-start-"));
  process.on("exit", () => rmSync(folder, { recursive: true }));
  for (const [name, text] of Object.entries(files)) writeFileSync(join(folder, name), text);
  return folder;
}
