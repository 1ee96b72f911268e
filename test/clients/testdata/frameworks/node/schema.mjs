import { relations } from "drizzle-orm";
import { index, integer, pgEnum, pgTable, serial, varchar } from "drizzle-orm/pg-core";

export const kind = pgEnum("kind", ["rider", "driver"]);
export const users = pgTable("users", { id: integer().primaryKey().generatedAlwaysAsIdentity(), email: varchar({ length: 255 }).unique(), kind: kind() });
export const posts = pgTable("posts", { id: serial().primaryKey(), author: integer().references(() => users.id) }, (t) => [index("by_author").on(t.author)]);
export const ofUsers = relations(users, ({ many }) => ({ posts: many(posts) }));
export const ofPosts = relations(posts, ({ one }) => ({ user: one(users, { fields: [posts.author], references: [users.id] }) }));
