import { show, url } from "./common.mjs";

const { Sequelize, DataTypes } = await import("sequelize");
const db = new Sequelize(url, { logging: false });
const User = db.define("User", { name: { type: DataTypes.STRING, unique: true }, kind: DataTypes.ENUM("rider", "driver") });
const Post = db.define("Post", { title: DataTypes.TEXT });
User.hasMany(Post);
await db.sync({ force: true });
await db.sync({ alter: true });
await (await User.create({ name: "ada" })).createPost({ title: "Notes" });
await User.findOrCreate({ where: { name: "bo" } });
await User.upsert({ name: "ada", kind: "driver" });
show((await User.findAll({ include: Post, order: ["id"] })).map((u) => [u.name, u.kind, u.Posts.length]));
process.exit();
