import { app } from "roost-sdk";
import { Audit } from "./audit.js";
import { Basket } from "./basket.js";
import { Hall } from "./hall.js";
import { Lounge } from "./lounge.js";
import { Order } from "./order.js";
import { charge, listCharges, refund } from "./payments.js";
import { Room } from "./room.js";

export default app({
  classes: { room: Room, hall: Hall, order: Order, basket: Basket, lounge: Lounge, audit: Audit },
  effects: [charge, refund, listCharges],
  // The mock bank's. Put your own bank's here.
  hosts: ["127.0.0.1"],
});
